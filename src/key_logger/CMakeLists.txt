# It runs inside other programs, so it has no sanitizer, and needs neither a C++ runtime nor libssl.
add_library(callcap-keylog MODULE key_logger.cpp)
target_compile_options(callcap-keylog PRIVATE -fno-exceptions -fno-rtti -fvisibility=hidden -fno-sanitize=all)
target_link_options(callcap-keylog PRIVATE -nostdlib++ -fno-sanitize=all -Wl,-z,defs)
# Before glibc 2.34, that library has dlsym.
target_link_libraries(callcap-keylog PRIVATE -Wl,--push-state,--no-as-needed -l:libdl.so.2 -Wl,--pop-state)
set_target_properties(callcap-keylog PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
install(TARGETS callcap-keylog LIBRARY DESTINATION lib/callcap)
add_dependencies(callcap callcap-keylog)
