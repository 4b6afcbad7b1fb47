#include "simulator/model/document/nestml_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/document/document_difference.hpp"
#include "simulator/model/document/toml_text.hpp"
#include "simulator/model/values/nestml_source.hpp"
#include "simulator/nestml/library.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {
namespace {

/// TOML holds only UTF-8. Other bytes can stand only in comments, where they mean nothing.
std::string in_utf8(std::string text) {
  std::string comment = "#" + text;
  std::ranges::replace_if(
      comment, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; }, ' ');
  try {
    parse_toml(comment, "");
  } catch (const toml::parse_error&) {
    std::ranges::replace_if(
        text, [](unsigned char byte) { return byte > 0x7f; }, '\x7f');
  }
  return text;
}

std::optional<std::string> text_of(const std::filesystem::path& folder, const std::string& name) try {
  if (const auto text = nestml::library_text(name)) return std::string(*text);
  return in_utf8(nestml::read_file(folder / name));
} catch (const InputError&) {
  return {};
}

/// Whether another file has been named since the text was given, or the library has mended it.
bool is_outdated(const toml::table& model) {
  const toml::node *file = model.get("file"), *text = model.get("text"), *source = model.get("text_of");
  if (file == nullptr || text == nullptr || is_from_option(*text)) return false;
  return is_from_option(*file) || (source != nullptr && !are_equal(source, file)) ||
         nestml::is_earlier_library_text({file->value_or(std::string()), text->value_or(std::string())});
}

bool is_doubtful(const toml::table& model, const std::filesystem::path& folder) {
  const auto file = model["file"].value<std::string>(), text = model["text"].value<std::string>();
  return file && text && !model.contains("text_of") && !is_outdated(model) && text_of(folder, *file) != text;
}

bool is_unedited_copy(const toml::table& document) {
  toml::table marked = document;
  mark_copy(marked);
  return have_one_mark(document, marked);
}

}  // namespace

void include_nestml_files(toml::table& document, const std::filesystem::path& folder) {
  std::map<std::string, std::optional<std::string>> texts;
  for (const char* kind : {"synapse_type", "population"}) {
    for (toml::table* section : sections_of(document, kind)) {
      const auto model = (*section)["model"];
      if (toml::table* given = model.as_table(); given != nullptr && is_outdated(*given)) {
        given->erase("text");
      } else if (given != nullptr && model["text"] && model["file"].is_string()) {
        given->insert("text_of", model["file"].value_or(std::string()));  // A script gives none.
      }
      if (!model || !names_nestml(*model.node()) || model["text"]) continue;
      const auto file = (model.is_table() ? model["file"] : model).value<std::string>();
      if (!file) continue;
      if (!texts.contains(*file)) texts[*file] = text_of(folder, *file);
      const std::optional<std::string>& text = texts.at(*file);
      if (!text) continue;
      if (!model.is_table()) section->insert_or_assign("model", toml::table{{"file", *file}});
      (*section)["model"].as_table()->insert("text", *text);
      (*section)["model"].as_table()->insert_or_assign("text_of", *file);
    }
  }
}

void refuse_doubtful_texts(const toml::table& document, const std::filesystem::path& file) {
  for (const char* kind : {"synapse_type", "population"}) {
    for (std::size_t at = 0; const toml::table* section = document[kind][at].as_table(); ++at) {
      const toml::table* model = (*section)["model"].as_table();
      if (model == nullptr || !is_doubtful(*model, file.parent_path())) continue;
      if (is_unedited_copy(document)) return;
      throw InputError(fmt::format(
          "{}: this model has a text that is not in its file {}; remove `text` to run that file, or remove "
          "`file` to run the text",
          origin_of(model->source()), in_quotes((*model)["file"].value_or(std::string()))));
    }
  }
}

}  // namespace spikemux::sim
