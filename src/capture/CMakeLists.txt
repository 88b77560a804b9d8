include(embed_bpf.cmake)
callcap_add_module(capture DEPENDS callcap_fragment callcap_protocol callcap_runtime PkgConfig::bpf
  TEST_DEPENDS callcap_split)
callcap_embed_bpf(callcap_capture bpf/hook.c)
