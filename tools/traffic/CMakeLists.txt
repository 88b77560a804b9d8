callcap_add_module(traffic DEPENDS spdlog::spdlog Threads::Threads)
