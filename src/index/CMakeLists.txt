pkg_check_modules(rocksdb REQUIRED rocksdb)
callcap_add_module(index DEPENDS callcap_cluster callcap_manifest ${rocksdb_LINK_LIBRARIES} PkgConfig::zstd
  TEST_DEPENDS callcap_simulator)

foreach(name record_priors field_model)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${name}.bin)
  file(READ ${name}.bin content HEX)
  string(REGEX REPLACE "(..)" "0x\\1," content "${content}")
  file(CONFIGURE OUTPUT ${name}.inc CONTENT "${content}\n")
endforeach()
target_include_directories(callcap_index PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
