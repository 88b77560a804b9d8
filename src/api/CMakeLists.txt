callcap_add_module(api
  DEPENDS callcap_index callcap_oidc callcap_rules callcap_store callcap_cluster callcap_codec callcap_dump callcap_manifest Boost::headers PkgConfig::zstd
  TEST_DEPENDS callcap_client callcap_simulator PkgConfig::httplib)

set(web_directory ${PROJECT_SOURCE_DIR}/web)
file(GLOB assets CONFIGURE_DEPENDS ${web_directory}/*.html ${web_directory}/*.css ${web_directory}/*.js
  ${web_directory}/*.svg)
add_custom_command(
  OUTPUT web_assets.cpp
  COMMAND ${CMAKE_COMMAND} "-DASSETS=${assets}" -DOUTPUT=web_assets.cpp
    -P ${CMAKE_CURRENT_SOURCE_DIR}/embed_web_assets.cmake
  DEPENDS ${assets} embed_web_assets.cmake
  VERBATIM)
target_sources(callcap_api PRIVATE web_assets.cpp)
