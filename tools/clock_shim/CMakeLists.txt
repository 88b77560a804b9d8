add_library(clock_shim MODULE clock_shim.cpp)
set_target_properties(clock_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
