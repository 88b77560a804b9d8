callcap_add_module(signaling
  DEPENDS callcap_call_model callcap_dialog callcap_fragment callcap_linking callcap_records callcap_sip_input
    OpenSSL::Crypto)
