#include "simulator/model/document/document.hpp"

#include <fmt/format.h>

#include <cstring>
#include <fstream>

#include "simulator/model/branches/inheritance.hpp"
#include "simulator/model/document/overrides.hpp"
#include "spikemux/disk.hpp"

namespace spikemux::sim {
namespace {

template <class Input>
toml::table parse(Input&& input, const Path& file, const ModelOverrides& overrides) {
  toml::table document;
  try {
    document = toml::parse(std::forward<Input>(input), file.string());
  } catch (const toml::parse_error& error) {
    throw InputError(fmt::format("{}: not valid TOML in UTF-8, at column {}: {}", origin_of(error.source()),
                                 error.source().begin.column, error.description()));
  }
  const bool inherits = overrides.inheritance && overrides.inheritance->model != file;
  const bool is_in_doubt = inherits && !inherit(*overrides.inheritance, document);
  apply_overrides(overrides, document);
  if (is_in_doubt) refuse_unconfirmed(*overrides.inheritance, document);
  return document;
}

}  // namespace

toml::table load_document(const Path& file, const ModelOverrides& overrides) {
  std::error_code error;
  if (const Path copy = file / "model/model.toml"; is_regular_file(copy, error))
    throw InputError(fmt::format("{} is a run's folder; its model file is {}", file.string(), copy.string()));
  if (!is_regular_file(file, error)) {
    throw InputError(fmt::format("{}: cannot read the model file: {}", file.string(),
                                 error ? error.message() : "it is not a regular file"));
  }
  std::ifstream stream(file, std::ios::binary);
  if (!stream) {
    throw InputError(fmt::format("{}: cannot read the model file: {}", file.string(), std::strerror(errno)));
  }
  return parse(stream, file, overrides);
}

toml::table parse_document(std::string_view text, const Path& file, const ModelOverrides& overrides) {
  return parse(text, file, overrides);
}

void write_document(const toml::table& document, const Path& file) {
  std::ofstream stream(file, std::ios::binary);
  stream << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  stream.close();
  if (!stream) throw DiskError(fmt::format("cannot write {}: {}", file.string(), std::strerror(errno)));
}

}  // namespace spikemux::sim
