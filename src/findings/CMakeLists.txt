callcap_add_module(findings DEPENDS callcap_records)

# In libstdc++ 12, std::stable_sort and std::inplace_merge call a deprecated function.
target_compile_options(callcap_findings PUBLIC -Wno-deprecated-declarations)
