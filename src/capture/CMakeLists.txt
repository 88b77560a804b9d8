include(embed_bpf.cmake)
callcap_add_module(capture DEPENDS callcap_fragment PkgConfig::bpf)
callcap_embed_bpf(callcap_capture bpf/hook.c)
