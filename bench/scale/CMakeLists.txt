callcap_add_benchmark(scale_node SOURCES scale_node.cpp generated_source.cpp DEPENDS callcap_cli callcap_traffic)
if(NOT CALLCAP_SANITIZERS)
  target_link_libraries(scale_node PRIVATE jemalloc)
endif()
