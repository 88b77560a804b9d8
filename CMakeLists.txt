cmake_minimum_required(VERSION 3.25)
project(callcap VERSION 0.5.0 LANGUAGES C CXX)

include(cmake/options.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

enable_testing()
# CTest runs as root. If it created this directory, the user could not delete the build.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/Testing/Temporary)
file(GLOB component_files CONFIGURE_DEPENDS
  proto/CMakeLists.txt src/*/CMakeLists.txt tools/*/CMakeLists.txt tests/*/CMakeLists.txt bench/*/CMakeLists.txt
  bench/alternatives/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
add_subdirectory(packaging)
