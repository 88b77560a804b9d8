find_package(absl REQUIRED)
find_package(benchmark REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(GTest REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(ZLIB REQUIRED)

pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf)
pkg_check_modules(cjose REQUIRED IMPORTED_TARGET cjose)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(hwy REQUIRED IMPORTED_TARGET libhwy)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

# Loading the shared forms of these libraries takes most of a command's start-up time. The linker prefers the
# archives if they come first, and then drops the shared libraries as unused. OpenSSL stays shared, so that it
# gets the system's security updates. The shared spandsp would also load libjbig, which is under the GPL.
find_library(absl_archive libabsl_base.a REQUIRED)
cmake_path(GET absl_archive PARENT_PATH archive_directory)
file(GLOB static_archives ${archive_directory}/libabsl_*.a)
foreach(name jemalloc_pic rocksdb gflags snappy bz2 lz4 zstd protobuf xxhash opencore-amrnb opencore-amrwb opus pugixml
             spandsp cjose jansson)
  list(APPEND static_archives ${archive_directory}/lib${name}.a)
endforeach()

# In libstdc++ 12, std::stable_sort and std::inplace_merge call a deprecated function.
add_library(stable_algorithms INTERFACE)
target_compile_options(stable_algorithms INTERFACE -Wno-deprecated-declarations)
