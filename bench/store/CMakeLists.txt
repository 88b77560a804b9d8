callcap_add_benchmark(stripe_benchmark SOURCES stripe_benchmark.cpp DEPENDS callcap_store)
target_include_directories(stripe_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)

callcap_add_benchmark(width_simulation
  SOURCES width_simulation.cpp ${PROJECT_SOURCE_DIR}/tests/unit/store/store_cluster.cpp
  DEPENDS callcap_store callcap_simulator GTest::gtest)

callcap_add_benchmark(churn_simulation
  SOURCES churn_simulation.cpp ${PROJECT_SOURCE_DIR}/tests/unit/store/store_cluster.cpp
          ${PROJECT_SOURCE_DIR}/tests/unit/store/stored_segments.cpp
  DEPENDS callcap_store callcap_simulator GTest::gtest)

callcap_add_benchmark(repair_benchmark SOURCES repair_benchmark.cpp ../index/benchmark_node.cpp
  DEPENDS callcap_node callcap_synthetic_calls)
target_include_directories(repair_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/bench)
