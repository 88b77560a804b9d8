callcap_add_benchmark(scale_node SOURCES scale_node.cpp generated_source.cpp DEPENDS callcap_cli callcap_traffic)

set(simulation_directory ${PROJECT_SOURCE_DIR}/tests/simulation)
callcap_add_benchmark(scale_simulation
  SOURCES scale_simulation.cpp ${simulation_directory}/simulated_system.cpp ${simulation_directory}/generated_rings.cpp
  DEPENDS callcap_node callcap_simulator callcap_traffic
)

if(NOT CALLCAP_SANITIZERS)
  target_link_libraries(scale_node PRIVATE jemalloc)
  target_link_libraries(scale_simulation PRIVATE jemalloc)
endif()
