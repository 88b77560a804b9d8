callcap_add_benchmark(dump_compression_benchmark
  SOURCES dump_compression_benchmark.cpp DEPENDS callcap_base PkgConfig::isal PkgConfig::zstd)
