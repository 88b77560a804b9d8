# Compiles `source` for the BPF target and lets `target` embed the object with `#include "<stem>.bpf.inc"`.
function(callcap_embed_bpf target source)
  cmake_path(GET source STEM stem)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${stem}.bpf.o)
  set(initializer ${CMAKE_CURRENT_BINARY_DIR}/${stem}.bpf.inc)
  add_custom_command(
    OUTPUT ${initializer}
    BYPRODUCTS ${object}
    COMMAND ${CMAKE_C_COMPILER} -target bpfel -mcpu=v3 -O2 -g -Wall -Wextra -Werror
      -ffile-prefix-map=${PROJECT_SOURCE_DIR}=. -I${PROJECT_SOURCE_DIR}/src
      -isystem /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -DHOST_${CMAKE_SYSTEM_PROCESSOR}
      -MD -MF ${object}.d -MT ${initializer} -c ${CMAKE_CURRENT_SOURCE_DIR}/${source} -o ${object}
    COMMAND sh -c "od -An -v -tu1 \"$0\" | sed 's/[0-9]\\+/&,/g' > \"$1\"" ${object} ${initializer}
    DEPENDS ${source}
    DEPFILE ${object}.d
    VERBATIM)
  target_sources(${target} PRIVATE ${initializer})
  target_include_directories(${target} PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
endfunction()
