#include "simulator/model/document/document.hpp"

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "base/reading.hpp"
#include "simulator/model/branches/whole_model.hpp"
#include "simulator/model/document/nestml_files.hpp"
#include "simulator/model/document/toml_text.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

FileReader open_model(const Path& file) try {
  return FileReader::open_given(file, file.string() + ": cannot read the model file");
} catch (const InputError&) {
  const Path copy = file / "model/model.toml";
  if (unless_denied([&] { return is_a_file(copy); }))
    throw InputError(fmt::format("{} is a run's folder; its model file is {}", file.string(), copy.string()));
  throw;
}

}  // namespace

toml::table parse_document(std::string_view text, const Path& file, const ModelOverrides& overrides) {
  toml::table document;
  try {
    document = parse_toml(text, file.string());
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: not valid TOML in UTF-8, at column {}: {}", origin_of(error.source()),
                                 error.source().begin.column, error.description()));
  }
  include_nestml_files(document, file.parent_path());  // again below, for those that --set names
  if (overrides.inheritance) {
    make_branch_model(file, overrides, document);
  } else {
    apply_overrides(overrides, document);
  }
  include_nestml_files(document, file.parent_path());
  return document;
}

toml::table load_document(const Path& file, const ModelOverrides& overrides) {
  return parse_document(open_model(file).text(), file, overrides);
}

void check_nestml_texts(const Path& file) {
  const std::string text = open_model(file).text();
  if (text.find("text") != std::string::npos) refuse_doubtful_texts(parse_toml(text, file.string()), file);
}

void write_document(const toml::table& document, const Path& file) {
  std::ofstream stream(file, std::ios::binary);
  stream << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  stream.close();
  if (!stream) throw DiskError(fmt::format("cannot write {}: {}", file.string(), std::strerror(errno)));
}

}  // namespace spikemux::sim
