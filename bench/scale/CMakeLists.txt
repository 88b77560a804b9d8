callcap_add_benchmark(scale_node SOURCES scale_node.cpp generated_source.cpp DEPENDS callcap_cli callcap_traffic)

callcap_add_benchmark(scale_simulation SOURCES scale_simulation.cpp DEPENDS callcap_simulation)

if(NOT CALLCAP_SANITIZERS)
  target_link_libraries(scale_node PRIVATE jemalloc)
  target_link_libraries(scale_simulation PRIVATE jemalloc)
endif()
