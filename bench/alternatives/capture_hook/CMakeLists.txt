callcap_add_benchmark(hook_benchmark SOURCES hook_benchmark.cpp DEPENDS callcap_capture)
target_include_directories(hook_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
include(${PROJECT_SOURCE_DIR}/src/capture/embed_bpf.cmake)
callcap_embed_bpf(hook_benchmark variants.c)
