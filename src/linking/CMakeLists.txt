callcap_add_module(linking DEPENDS callcap_base callcap_protocol absl::inlined_vector)
