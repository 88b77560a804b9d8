add_library(callcap_synthetic_calls STATIC EXCLUDE_FROM_ALL synthetic_call.cpp)
target_include_directories(callcap_synthetic_calls PUBLIC . ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(callcap_synthetic_calls PUBLIC callcap_index)
if(NOT CALLCAP_SANITIZERS)
  target_link_libraries(callcap_synthetic_calls PUBLIC jemalloc)
endif()

callcap_add_benchmark(index_benchmark SOURCES index_benchmark.cpp benchmark_cluster.cpp benchmark_node.cpp
  DEPENDS callcap_synthetic_calls)
callcap_add_benchmark(call_records_benchmark SOURCES call_records_benchmark.cpp benchmark_cluster.cpp benchmark_node.cpp
  DEPENDS callcap_synthetic_calls callcap_api callcap_client)
