# Writes OUTPUT, a C++ source that implements web_assets.h for the files in ASSETS.
set(source "#include \"api/web_assets.h\"\n\nusing namespace std::string_view_literals;\n\n")
string(APPEND source "std::optional<std::string_view> callcap::find_web_asset(std::string_view name) {\n")
foreach(asset IN LISTS ASSETS)
  cmake_path(GET asset FILENAME name)
  file(READ ${asset} content)
  string(APPEND source "  if (name == \"${name}\") return R\"web_asset(${content})web_asset\"sv;\n")
endforeach()
file(WRITE ${OUTPUT} "${source}  return std::nullopt;\n}\n")
