#include "simulator/model/values/nestml_source.hpp"

#include "simulator/nestml/library.hpp"
#include "spikemux/errors.hpp"

namespace spikemux::sim {

bool names_nestml(const toml::node& model) {
  const std::string_view name = model.value_or(std::string_view());
  return model.is_table() || name.ends_with(".nestml") || nestml::library_text(name).has_value();
}

bool names_library_model(const toml::node& model) {
  const toml::node_view name = model.is_table() ? toml::node_view(model)["file"] : toml::node_view(model);
  return nestml::library_text(name.value_or(std::string_view())).has_value();
}

nestml::Source read_nestml_source(const Field& model, const std::filesystem::path& folder) {
  std::optional<Table> table;
  if (model.node().is_table()) table = model.table();
  if (table) table->allow_only({"file", "text", "name", "text_of"});
  if (const auto text = table ? table->find("text") : std::nullopt) {
    const auto file = table->find("file"), name = table->find("name");
    return {file ? file->text() : "the NESTML text", text->text(), name ? name->text() : ""};
  }
  const Field file = table ? table->get("file") : model;
  if (const auto text = nestml::library_text(file.text())) return {file.text(), std::string(*text)};
  try {
    nestml::read_file(folder / file.text());
  } catch (const InputError& error) {
    file.refuse(error.what());
  }
  file.refuse("cannot read " + in_quotes(file.text()));
}

}  // namespace spikemux::sim
