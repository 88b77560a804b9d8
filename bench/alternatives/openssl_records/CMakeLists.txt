# A replacement for TlsConnection that leaves the record layer to OpenSSL. journal/transport.md has its cost.
add_library(openssl_records OBJECT EXCLUDE_FROM_ALL openssl_connection.cpp)
target_link_libraries(openssl_records PRIVATE callcap_runtime)
add_dependencies(benchmarks openssl_records)
