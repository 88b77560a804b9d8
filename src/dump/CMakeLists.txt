callcap_add_module(dump DEPENDS callcap_manifest callcap_fragment callcap_protocol opencore-amrnb opencore-amrwb opus
                                spandsp ${CMAKE_DL_LIBS}
                   TEST_DEPENDS callcap_traffic vo-amrwbenc)
