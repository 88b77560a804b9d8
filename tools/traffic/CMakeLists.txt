callcap_add_module(traffic DEPENDS spdlog::spdlog Threads::Threads OpenSSL::Crypto absl::strings bcg729 gsm
                                   opencore-amrnb opus spandsp)
