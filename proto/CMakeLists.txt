file(GLOB definitions CONFIGURE_DEPENDS *.proto)
set(sources)
foreach(definition IN LISTS definitions)
  cmake_path(GET definition STEM name)
  list(APPEND sources ${CMAKE_CURRENT_BINARY_DIR}/${name}.pb.cc ${CMAKE_CURRENT_BINARY_DIR}/${name}.pb.h)
endforeach()
add_custom_command(
  OUTPUT ${sources}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${PROJECT_BINARY_DIR} ${definitions}
  DEPENDS ${definitions})
add_library(callcap_proto STATIC ${sources})
target_compile_options(callcap_proto PRIVATE -w)
target_include_directories(callcap_proto SYSTEM PUBLIC ${PROJECT_BINARY_DIR})
target_link_libraries(callcap_proto PUBLIC protobuf::libprotobuf)
