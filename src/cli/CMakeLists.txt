callcap_add_module(cli DEPENDS
  callcap_api
  callcap_client
  callcap_local_cluster
  callcap_node
  callcap_split
)
target_compile_definitions(callcap_cli PRIVATE CALLCAP_VERSION="${PROJECT_VERSION}")

add_executable(callcap main.cpp)
# Aligns the code so that a node can map it with huge pages.
target_link_options(callcap PRIVATE -Wl,-z,max-page-size=0x200000)
if(CALLCAP_SANITIZERS)
  target_link_libraries(callcap PRIVATE callcap_cli)
else()
  target_link_libraries(callcap PRIVATE ${static_archives} callcap_cli)
endif()
