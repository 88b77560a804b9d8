callcap_add_benchmark(dump_benchmark SOURCES dump_benchmark.cpp DEPENDS callcap_dump)
target_include_directories(dump_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
