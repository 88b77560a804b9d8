file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(callcap-traffic ${sources})
target_link_libraries(callcap-traffic PRIVATE callcap_checker)
